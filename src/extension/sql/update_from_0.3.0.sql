-- Repeats every change to the numbered files since 0.3.0. The update from 0.2.1 runs it after the
-- current files 40 to 89, so each statement must also accept an object that is already up to date.

-- As create_storage_table() does, since ANALYZE would run the code of these types as a superuser.
UPDATE pg_attribute SET attstattarget = 0 FROM pg_class, pg_type
WHERE pg_class.oid = attrelid AND relnamespace = 'pg_mpp_derived'::regnamespace AND attnum > 0
  AND pg_type.oid = atttypid AND atttypid >= 16384 AND typtype <> 'e';

CREATE OR REPLACE FUNCTION mpp.clone_table(source text, target text, as_of timestamptz)
RETURNS regclass AS 'MODULE_PATHNAME', 'mpp_clone_table_at_time' LANGUAGE C;
