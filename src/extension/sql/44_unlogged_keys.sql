
-- Makes the unlogged heap tables logged that distributed tables of an earlier release reference.
-- Raises 55000 if that takes an action of the operator. Does nothing until the tables of format
-- version 1 are assigned to shards.
CREATE FUNCTION mpp.make_referenced_tables_logged() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
DECLARE
    key record;
    is_pending boolean;
BEGIN
    FOR key IN
        SELECT pg_constraint.oid, conrelid::regclass, confrelid::regclass
        FROM pg_constraint
        JOIN pg_class source ON source.oid = conrelid JOIN pg_class target ON target.oid = confrelid
        JOIN pg_am ON pg_am.oid = source.relam
        WHERE contype = 'f' AND conenforced AND amname = 'mpp'
          AND target.relpersistence = 'u' AND target.relam <> source.relam
    LOOP
        SELECT is_upgrade_pending INTO STRICT is_pending FROM mpp.balance;
        EXIT WHEN is_pending;
        BEGIN
            PERFORM mpp.make_referenced_table_logged(key.oid);
        EXCEPTION
            WHEN connection_exception OR transaction_rollback OR operator_intervention
                OR lock_not_available THEN RAISE;
            WHEN OTHERS THEN
                RAISE object_not_in_prerequisite_state USING
                    MESSAGE = format('unlogged table %s, which distributed table %s references, cannot become logged: %s',
                                     key.confrelid, key.conrelid, SQLERRM),
                    HINT = 'Remove the cause or drop the foreign key, and repeat the update.';
        END;
    END LOOP;
END $$;
REVOKE EXECUTE ON FUNCTION mpp.make_referenced_tables_logged FROM PUBLIC;

-- The conversion may need the data nodes, so mppctl calls the function once those are usable.
SELECT mpp.make_referenced_tables_logged() WHERE current_setting('application_name') <> 'mppctl';
