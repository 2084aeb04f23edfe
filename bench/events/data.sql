-- DuckDB SQL. The macros that are not defined here are in bench/generated_data.py.

CREATE MACRO get_account_count() AS get_row_count() // 2000 + 10;
CREATE MACRO get_user_count() AS get_row_count() // 40 + 100;
CREATE MACRO get_page_count() AS get_row_count() // 100 + 100;
CREATE MACRO get_visit_count() AS get_row_count() // 8 + 1;
CREATE MACRO make_account_key(i) AS 'acct_' || left(md5('account' || i), 14);
CREATE MACRO make_url(i) AS
    'https://www.example.com/' || draw_item(i, 1, ['docs', 'blog', 'shop', 'help', 'app']) || '/'
    || left(md5('page' || i), 6 + draw_integer(i, 2, 20)) || '/' || i;
CREATE MACRO get_visitor(visit) AS make_uuid('user', draw_skewed(visit, 3, get_user_count()));
CREATE MACRO get_start(visit) AS
    TIMESTAMP '2024-01-01' + to_seconds(visit * 1096 * 86400 // get_visit_count());

CREATE VIEW accounts AS
SELECT make_account_key(i), 'Account ' || i,
       draw_item(i, 4, ['enterprise', 'mid-market', 'small', 'public', 'reseller']),
       printf('Industry %02d', draw_integer(i, 5, 25))
FROM range(get_account_count()) t(i);

CREATE VIEW users AS
SELECT make_uuid('user', i), make_account_key(draw_skewed(i, 6, get_account_count())),
       left(md5('email' || i), 10) || '@host' || draw_skewed(i, 7, 5000) || '.example',
       DATE '2022-01-01' + draw_integer(i, 8, 730)::integer,
       printf('Country %02d', draw_integer(i, 9, 40))
FROM range(get_user_count()) t(i);

CREATE VIEW pages AS
SELECT make_url(i), printf('Category %02d', draw_integer(i, 10, 25)), draw_integer(i, 11, 4000)
FROM range(get_page_count()) t(i);

CREATE VIEW visits AS
SELECT make_uuid('visit', i), get_visitor(i), get_start(i),
       draw_item(i, 12, ['desktop', 'desktop', 'phone', 'phone', 'phone', 'tablet']),
       CASE WHEN draw_integer(i, 13, 10) < 4 THEN 'campaign-' || draw_skewed(i, 14, 800) END
FROM range(get_visit_count()) t(i);

CREATE VIEW events AS
SELECT make_uuid('visit', visit), get_visitor(visit),
       get_start(visit) + to_milliseconds(draw_integer(i, 15, 1800000)),
       CASE WHEN kind < 70 THEN 'view' WHEN kind < 88 THEN 'click' WHEN kind < 94 THEN 'search'
            WHEN kind < 98 THEN 'add_to_cart' ELSE 'purchase' END,
       make_url(draw_skewed(i, 16, get_page_count())), draw_skewed(i, 17, 60000),
       CASE WHEN kind >= 98 THEN draw_skewed(i, 18, 90000) * 0.01 + 1 END
FROM (SELECT i, greatest(i // 8 - draw_integer(i, 19, 20), 0) AS visit,
             draw_integer(i, 20, 100) AS kind
      FROM range(get_row_count()) t(i));
