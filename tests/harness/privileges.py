"""Lists the current and the initial privileges on the objects of the extension."""

PRIVILEGES_QUERY = """
    SELECT pg_describe_object(classid, objid, 0),
           ARRAY(SELECT item::text FROM unnest(coalesce(
                     pg_get_acl(classid, objid, 0),
                     acldefault(CASE classid WHEN 'pg_proc'::regclass THEN 'f'
                                             WHEN 'pg_class'::regclass THEN 'r'
                                             ELSE 'n' END::"char", extowner))) AS item ORDER BY 1),
           (SELECT initprivs::text FROM pg_init_privs WHERE (classoid, objoid) = (classid, objid))
    FROM pg_depend JOIN pg_extension ON refobjid = oid
    WHERE deptype = 'e' AND extname = 'pg_mpp' ORDER BY 1"""
