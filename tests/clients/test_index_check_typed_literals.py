"""An index function that uses an overload of citext admits no duplicate."""

import pytest

from harness.oracle import capture_outcome

# The predicate's expression, the existing row's value, and the new row's value.
PREDICATES = {
    "typed_literal_like": ("'admin'::public.citext LIKE input", "ADM%", "adm%"),
    "typed_literal_regex": ("'admin'::public.citext ~ input", "^ADM", "^adm"),
    "sort_operator": (
        """(SELECT lower(name) FROM unnest(ARRAY[input, 'abc']::public.citext[]) name
            ORDER BY name USING > LIMIT 1) = 'admin'""",
        "Admin",
        "admin",
    ),
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """The extension and the roles outlive each test."""
    return start_module_cluster(1)


@pytest.mark.parametrize("variant", ["hidden", "control_readable", "control_heap", "control_path"])
@pytest.mark.parametrize("predicate", PREDICATES)
def test_duplicate_is_not_committed(cluster, connection, predicate, variant):
    expression, existing_value, new_value = PREDICATES[predicate]
    schema = connection.execute("SELECT current_schema()").fetchone()[0]
    role = f"loader_{schema}"
    options = "USING heap" if variant == "control_heap" else "WITH (mpp.replicated)"
    privileges = "INSERT, SELECT" if variant == "control_readable" else "INSERT"
    clause = "SET search_path = public" if variant == "control_path" else ""
    connection.execute(f"""
        CREATE EXTENSION IF NOT EXISTS citext SCHEMA public; SET search_path = {schema}, public;
        CREATE ROLE {role} LOGIN PASSWORD 'password'; GRANT USAGE ON SCHEMA {schema} TO {role};
        CREATE FUNCTION is_admin(input text) RETURNS bool IMMUTABLE LANGUAGE plpgsql {clause}
            AS $$ BEGIN RETURN {expression}; END $$;
        CREATE TABLE rules (team text, value text) {options};
        CREATE UNIQUE INDEX ON rules (team) WHERE is_admin(value);
        INSERT INTO rules VALUES ('a', '{existing_value}');
        GRANT {privileges} ON rules TO {role}""")
    session = cluster.connect(
        user=role, password="password", options=f"-c search_path={schema},public"
    )
    outcome = capture_outcome(session, f"INSERT INTO rules VALUES ('a', '{new_value}')")
    assert outcome.sqlstate in {"23505", "42501"}
