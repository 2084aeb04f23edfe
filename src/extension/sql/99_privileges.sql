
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
    -- A needless REVOKE would record the users' own grants as initial, and pg_dump would omit them.
    WHERE grantee <> grantor AND privilege_type NOT IN ('SELECT', 'USAGE')
      AND NOT (privilege_type = 'EXECUTE' AND
               aclcontains(initprivs, makeaclitem(0, grantor, 'EXECUTE', false)))
  LOOP
    EXECUTE statement;
  END LOOP;
END $$;
