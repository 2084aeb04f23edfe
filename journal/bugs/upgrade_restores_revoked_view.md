# The upgrade from 0.1.0 made mpp.nodes public again

**Found by.** The independent test of the operator's tools.

**Symptom.** After `REVOKE ALL ON mpp.nodes FROM PUBLIC` and the upgrade, every role could read the view.

**Cause.** The update script drops the view and its function, and creates them with the default privileges.

**Fix.** mppctl restores their `SELECT` and `EXECUTE` privileges in the transaction of the update. A cluster that
0.2.0 has upgraded needs the `REVOKE` again.

**Test.** `test_upgrade_restores_revoked_view`.
