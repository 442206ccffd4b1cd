# `delete -f` deleted another tenant's objects

**Found by** an independent model tester of the operator's tools.

**Cause.** It used only the kind and name of each object.

**Fix.** It compares the tenant in the file with the stored owner first. That read and the deletion are not one transaction.

**Cost.** One listing of the configuration.

**Test.** `TestDeleteRefusesFileThatNamesAnotherTenant`.
