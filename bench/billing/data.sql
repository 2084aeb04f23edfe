-- DuckDB SQL. The macros that are not defined here are in bench/generated_data.py.

CREATE MACRO get_patient_count() AS get_row_count() // 20 + 100;
CREATE MACRO get_provider_count() AS get_row_count() // 200 + 10;
CREATE MACRO get_invoice_count() AS get_row_count() // 4 + 1;
-- A permutation of the integers below a prime.
CREATE MACRO make_sparse_key(i) AS ((i + 1)::hugeint * 6364136223846793 % 999999999999989)::bigint;
CREATE MACRO make_provider_code(i) AS 'PRV-' || upper(left(md5('provider' || i), 12));
CREATE MACRO make_procedure_code(i) AS printf('P%05d', i * 7919 % 20000);
CREATE MACRO get_issue_date(invoice) AS
    DATE '2024-01-01' + (invoice * 1096 // get_invoice_count())::integer;

CREATE VIEW patients AS
SELECT make_sparse_key(i), DATE '1930-01-01' + draw_integer(i, 1, 33000)::integer,
       printf('Country %02d', draw_integer(i, 2, 40)),
       draw_item(i, 3, ['enterprise', 'mid-market', 'small', 'public', 'reseller'])
FROM range(get_patient_count()) t(i);

CREATE VIEW providers AS
SELECT make_provider_code(i), draw_item(i, 4, ['Clinic ', 'Hospital ', 'Practice ']) || i,
       draw_item(i, 5, ['Africa', 'Americas', 'Asia', 'Europe', 'Oceania'])
FROM range(get_provider_count()) t(i);

CREATE VIEW procedures AS
SELECT make_procedure_code(i), printf('Category %02d', draw_integer(i, 6, 25)),
       draw_skewed(i, 7, 500000) * 0.01 + 5
FROM range(20000) t(i);

CREATE VIEW invoices AS
SELECT make_sparse_key(i), make_sparse_key(draw_skewed(i, 8, get_patient_count())),
       make_provider_code(draw_skewed(i, 9, get_provider_count())), get_issue_date(i),
       draw_item(i, 10, ['paid', 'paid', 'paid', 'paid', 'open', 'open', 'disputed', 'void']),
       draw_skewed(i, 11, 2000000) * 0.01 + 20
FROM range(get_invoice_count()) t(i);

CREATE VIEW invoice_lines AS
SELECT make_sparse_key(invoice), make_procedure_code(draw_skewed(i, 12, 20000)),
       get_issue_date(invoice) - draw_integer(i, 13, 30)::integer, 1 + draw_skewed(i, 14, 10),
       draw_skewed(i, 15, 500000) * 0.01 + 5,
       CASE WHEN draw_integer(i, 16, 4) = 0 THEN draw_integer(i, 17, 32) / 64 END
FROM (SELECT i, greatest(i // 4 - draw_integer(i, 18, 10), 0) AS invoice
      FROM range(get_row_count()) t(i));

CREATE VIEW payments AS
SELECT 'PAY' || upper(left(md5('payment' || i), 20)), make_sparse_key(invoice),
       get_issue_date(invoice) + draw_skewed(i, 19, 150)::integer,
       draw_item(i, 20, ['card', 'card', 'transfer', 'insurer', 'insurer', 'cash']),
       draw_skewed(i, 21, 1000000) * 0.01 + 10
FROM (SELECT i, greatest(i * 3 // 4 - draw_integer(i, 22, 1000), 0) AS invoice
      FROM range(get_row_count() // 3) t(i));
