
-- Revokes what ALTER DEFAULT PRIVILEGES has granted on the extension's objects at their creation.
-- pg_init_privs lists those grants, and none that a user has made. This file also ends the update
-- script.

-- An object gets its entry in pg_init_privs from a GRANT or REVOKE.
REVOKE ALL ON mpp.transaction_status_hold FROM PUBLIC;
DO $$
DECLARE
  statement text;
BEGIN
  FOR statement IN
    SELECT DISTINCT format('REVOKE %s ON %s %s FROM %s CASCADE', privilege_type,
                           replace(object.type, 'view', 'table'), object.identity,
                           CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
    FROM pg_init_privs AS initial
    JOIN pg_depend ON (classid, objid) = (classoid, objoid) AND deptype = 'e'
    JOIN pg_extension ON pg_extension.oid = refobjid AND extname = 'pg_mpp',
    pg_identify_object(classoid, objoid, 0) AS object, aclexplode(initprivs)
    WHERE grantee <> grantor
      AND NOT (grantee = 0 AND privilege_type IN ('SELECT', 'USAGE', 'EXECUTE'))
  LOOP
    EXECUTE statement;
  END LOOP;
END $$;
