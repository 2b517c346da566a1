# A store that an idle site has lost fails every freeze

**Status.** Fixed.

**Found by.** An outside test under load.

**How it showed.** Thirteen freezes in a row were declined, until the site was restarted.

**Cause.** Only a failed read made a running node import a lost store.

**Fix.** The check before a freeze imports it too.

**Test.** `test_a_freeze_imports_a_store_that_an_idle_site_has_lost`.
