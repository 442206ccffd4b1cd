# A refused `replica remove` was reported as an unknown outcome

- **Found by:** an independent model tester of the operator's tools. The probe before a removal had caused it.
- **Symptom:** after 30 s the command printed "may or may not be applied", although the cluster had refused every attempt.
- **Cause:** each refusal takes 2 s, so the deadline nearly always interrupted an attempt, whose outcome is unknown.
- **Fix:** after more refusals than endpoints, the client starts no attempt that its deadline would probably interrupt. An attempt that ends before it has a
  connection, as to a host without power, counts as not sent and replaces no refusal.
- **Cost:** such a call gives up to one and a half attempts early.
- **Test:** `TestSlowRefusalsEndAsARefusal`, `TestDeadlineDuringADialKeepsTheRefusal`.
