"""The plans that a client receives during an index check contain no value of a hidden row."""

import pytest

PASSWORD = "password"
QUERY = "SELECT string_agg(part, '') {} FROM unnest(string_to_array(lower(input), '.')) AS part"
BODIES = {
    "sql": QUERY.format(""),
    "plpgsql": f"DECLARE result text; BEGIN {QUERY.format('INTO result')}; RETURN result; END",
}


def format_datum_bytes(text):
    return " ".join(str(byte) for byte in text.encode())


@pytest.mark.parametrize("language", BODIES)
def test_printed_plans_omit_existing_rows(start_cluster, language):
    cluster = start_cluster(2)
    cluster.execute(f"""
        CREATE ROLE loader LOGIN PASSWORD '{PASSWORD}';
        CREATE FUNCTION remove_dots(input text) RETURNS text LANGUAGE {language} IMMUTABLE
            AS $$ {BODIES[language]} $$;
        CREATE TABLE users (email text) WITH (mpp.replicated); GRANT INSERT ON users TO loader;
        CREATE UNIQUE INDEX ON users (remove_dots(email));
        INSERT INTO users SELECT 'hidden' || i FROM generate_series(10, 29) AS i""")
    session = cluster.connect(user="loader", password=PASSWORD)
    details = []
    session.add_notice_handler(lambda notice: details.append(notice.message_detail or ""))
    session.execute("""SET client_min_messages = log; SET debug_print_plan = on;
        SET plan_cache_mode = force_custom_plan""")
    session.execute("INSERT INTO users VALUES ('new')")
    plans = " ".join(" ".join(details).split())
    assert format_datum_bytes("new") in plans
    assert [i for i in range(10, 30) if format_datum_bytes(f"hidden{i}") in plans] == []
