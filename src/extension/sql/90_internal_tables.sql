
-- The extension reads and writes these tables without the executor. For other roles, row security
-- without a policy hides the rows. The trigger also refuses the changes of a subscription whose owner
-- has BYPASSRLS, which pass no permission hook.
CREATE FUNCTION mpp.refuse_internal_write() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RAISE insufficient_privilege USING MESSAGE = format('permission denied for table %s', TG_TABLE_NAME);
END $$;
REVOKE EXECUTE ON FUNCTION mpp.refuse_internal_write FROM PUBLIC;

DO $$
DECLARE
    table_name text;
BEGIN
    FOREACH table_name IN ARRAY ARRAY['mpp.derived_table_states', 'mpp.retired_storages'] LOOP
        EXECUTE format($statements$
            CREATE TRIGGER refuse_write BEFORE INSERT OR UPDATE OR DELETE ON %1$s
                FOR EACH ROW EXECUTE FUNCTION mpp.refuse_internal_write();
            ALTER TABLE %1$s ENABLE ALWAYS TRIGGER refuse_write
            $statements$, table_name);
        -- ALTER TABLE would wait for each transaction that has considered a copy or a view.
        UPDATE pg_class SET relrowsecurity = true WHERE oid = table_name::regclass;
    END LOOP;
END $$;
