# An excluded marker still decides its neighbours' dosages

**Status.** Fixed.

**Found by.** An outside test of imputation.

**How it showed.** A site of another ancestry than the panel excluded its 22 reversed markers, as the freeze's notice advises. Its frequency was still wrong by over 0.3 at 57 other variants, and by up to 0.68.

**Cause.** `Imputer::exclude` applied only to the imputed dosages.

**Fix.** It also takes the marker out of the array, and a chromosome that loses all its markers is not imputed. The freeze's notice says that a reversed marker's neighbours are affected.

**Test.** `test_an_excluded_marker_is_as_absent_from_the_array`.

**Cost.** A site that imputes and excludes variants imputes again after the upgrade. Excluding a sound marker makes its neighbours' dosages less certain.
