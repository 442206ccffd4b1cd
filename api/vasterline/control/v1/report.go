package controlv1

// OtherClassesName is the name of class 0 in a ClassTraffic. No class can have it.
const OtherClassesName = "(other)"
