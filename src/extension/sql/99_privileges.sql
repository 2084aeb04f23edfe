
-- Revokes what ALTER DEFAULT PRIVILEGES has granted on the extension's objects at their creation.
-- pg_init_privs lists those grants, and none that a user has made. This file also ends the update
-- script.

-- An object gets its entry in pg_init_privs from a GRANT or REVOKE.
REVOKE ALL ON mpp.transaction_status_hold FROM PUBLIC;
DO $$
DECLARE
  member record;
BEGIN
  FOR member IN
    WITH privileges AS (
      SELECT classoid, objoid, privilege.*,
             objoid = 'mpp.transaction_status_hold'::regclass AND classoid = 'pg_class'::regclass
               AS has_new_entry,
             grantee <> grantor AND privilege_type NOT IN ('SELECT', 'USAGE')
               AND NOT (privilege_type = 'EXECUTE' AND
                        aclcontains(initprivs, makeaclitem(0, grantor, 'EXECUTE', false)))
               AS is_revoked
      FROM pg_init_privs
      JOIN pg_depend ON (classid, objid) = (classoid, objoid) AND deptype = 'e'
      JOIN pg_extension ON pg_extension.oid = refobjid AND extname = 'pg_mpp',
      aclexplode(initprivs) AS privilege
      WHERE pg_init_privs.objsubid = 0),
    items AS (
      SELECT classoid, objoid, has_new_entry,
             'REVOKE ' || string_agg(privilege_type, ', ') FILTER (WHERE is_revoked) ||
               format(' ON %s %s FROM %s CASCADE', replace(object.type, 'view', 'table'), object.identity,
                      CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END) AS statement,
             makeaclitem(grantee, grantor,
                         string_agg(privilege_type, ',') FILTER (
                           WHERE NOT is_revoked AND (grantee = grantor OR NOT has_new_entry)),
                         is_grantable) AS kept_item
      FROM privileges, pg_identify_object(classoid, objoid, 0) AS object
      GROUP BY classoid, objoid, has_new_entry, object.type, object.identity, grantee, grantor, is_grantable)
    SELECT classoid, objoid, string_agg(statement, '; ') AS statements,
           coalesce(array_agg(kept_item) FILTER (WHERE kept_item IS NOT NULL), '{}') AS kept_items
    FROM items GROUP BY classoid, objoid, has_new_entry HAVING has_new_entry OR count(statement) > 0
  LOOP
    EXECUTE coalesce(member.statements, '');
    -- A REVOKE in this script records the users' own grants as initial, and pg_dump would omit them.
    UPDATE pg_init_privs SET initprivs = member.kept_items
    WHERE (classoid, objoid, objsubid) = (member.classoid, member.objoid, 0);
    DELETE FROM pg_shdepend USING pg_database
    WHERE dbid = pg_database.oid AND datname = current_database() AND deptype = 'i'
      AND (classid, objid, objsubid) = (member.classoid, member.objoid, 0)
      AND refobjid NOT IN (SELECT grantee FROM unnest(member.kept_items) AS item, aclexplode(ARRAY[item]));
  END LOOP;
END $$;
