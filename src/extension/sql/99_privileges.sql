
-- Gives the extension's objects the same privileges in every database, whatever ALTER DEFAULT
-- PRIVILEGES did at their creation. The update scripts run it too. It keeps the users' own
-- grants and revocations, except on the internal tables and the schema of the storage tables.
--
-- Apart from the owner, only PUBLIC has a privilege: USAGE on the schema mpp, SELECT on each view,
-- and EXECUTE on each function from which no script revokes it.
DO $$
DECLARE
  member record;
  statement text;
BEGIN
  FOR member IN
    WITH objects (classoid, objoid, kind, owner, default_items, items, public_privilege, is_internal,
                  row_version) AS (
      SELECT tableoid, oid, 'ROUTINE', proowner, acldefault('f', proowner), proacl,
             -- A function gets its entry in pg_init_privs from the REVOKE in a script.
             CASE WHEN NOT EXISTS (SELECT FROM pg_init_privs
                                   WHERE (classoid, objoid) = (pg_proc.tableoid, pg_proc.oid))
                  THEN 'EXECUTE' END,
             false, format('%s %s', xmin, cmin)
      FROM pg_proc
      UNION ALL
      SELECT tableoid, oid, 'TABLE', relowner, acldefault('r', relowner), relacl,
             CASE relkind WHEN 'v' THEN 'SELECT' END, relkind <> 'v', NULL
      FROM pg_class
      UNION ALL
      SELECT tableoid, oid, 'SCHEMA', nspowner, acldefault('n', nspowner), nspacl,
             CASE nspname WHEN 'mpp' THEN 'USAGE' END, nspname <> 'mpp', NULL
      FROM pg_namespace)
    SELECT objects.classoid, objects.objoid, default_items, is_internal,
           format('%s %s', kind, (pg_identify_object(classid, objid, 0)).identity) AS target,
           -- What the scripts and the default privileges have left. A function without an entry has
           -- that still if its row is the one that the same command wrote as its membership.
           CASE WHEN is_internal OR (initprivs IS NULL AND
                                     row_version = format('%s %s', pg_depend.xmin, pg_depend.cmin))
                THEN coalesce(items, default_items)
                ELSE coalesce(initprivs, default_items) END AS initial_items,
           ARRAY(SELECT item FROM unnest(default_items) AS item
                 WHERE (SELECT bool_and(grantee = owner) FROM aclexplode(ARRAY[item]))
                 UNION ALL
                 SELECT makeaclitem(0, owner, public_privilege, false)
                 WHERE public_privilege IS NOT NULL) AS expected_items
    FROM objects
    JOIN pg_depend ON (classid, objid) = (objects.classoid, objects.objoid) AND deptype = 'e'
    JOIN pg_extension ON pg_extension.oid = refobjid AND extname = 'pg_mpp'
    LEFT JOIN pg_init_privs ON (pg_init_privs.classoid, pg_init_privs.objoid, pg_init_privs.objsubid) =
                               (classid, objid, 0)
  LOOP
    FOR statement IN
      WITH initial AS (SELECT grantee, privilege_type FROM aclexplode(nullif(member.initial_items, '{}'))),
           expected AS (SELECT grantee, privilege_type FROM aclexplode(member.expected_items))
      SELECT format(CASE WHEN expected.grantee IS NULL THEN 'REVOKE %s ON %s FROM %s CASCADE'
                         ELSE 'GRANT %s ON %s TO %s' END,
                    privilege_type, member.target,
                    CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
      FROM initial FULL JOIN expected USING (grantee, privilege_type)
      WHERE initial.grantee IS NULL OR expected.grantee IS NULL
    LOOP
      EXECUTE statement;
    END LOOP;
    IF member.is_internal THEN EXECUTE format('REVOKE ALL ON %s FROM PUBLIC', member.target); END IF;
    -- Those statements record the users' own grants as initial, and pg_dump would omit them.
    UPDATE pg_init_privs SET initprivs = member.expected_items
    WHERE (classoid, objoid, objsubid) = (member.classoid, member.objoid, 0);
    DELETE FROM pg_init_privs
    WHERE (classoid, objoid, objsubid) = (member.classoid, member.objoid, 0)
      AND NOT member.is_internal AND initprivs @> member.default_items AND initprivs <@ member.default_items;
    DELETE FROM pg_shdepend USING pg_database
    WHERE dbid = pg_database.oid AND datname = current_database() AND deptype = 'i'
      AND (classid, objid, objsubid) = (member.classoid, member.objoid, 0)
      AND refobjid NOT IN (SELECT grantee FROM aclexplode(member.expected_items));
  END LOOP;
END $$;
