-- SQL in the style that BI tools generate. The format and the placeholders are those of
-- jarrow/reports.sql; {code_list} is 500 procedure codes.

-- report: pivot_by_quarter weight: 10
SELECT "t1"."category" AS "c0",
       SUM(CASE WHEN "t1"."quarter" = 1 THEN "t1"."net" ELSE NULL END) AS "m0",
       SUM(CASE WHEN "t1"."quarter" = 2 THEN "t1"."net" ELSE NULL END) AS "m1",
       SUM(CASE WHEN "t1"."quarter" = 3 THEN "t1"."net" ELSE NULL END) AS "m2",
       SUM(CASE WHEN "t1"."quarter" = 4 THEN "t1"."net" ELSE NULL END) AS "m3"
FROM (SELECT "t0"."category", CAST(EXTRACT(QUARTER FROM "t0"."service_date") AS INTEGER) AS "quarter",
             CAST("t0"."charge" AS DOUBLE PRECISION) * (1 - COALESCE("t0"."discount", 0)) AS "net"
      FROM (SELECT "l".*, "p"."category"
            FROM "invoice_lines" "l"
            LEFT JOIN "procedures" "p" ON "l"."procedure_code" = "p"."procedure_code") "t0"
      WHERE CAST(EXTRACT(YEAR FROM "t0"."service_date") AS INTEGER) = {year}) "t1"
GROUP BY 1
ORDER BY 1;

-- report: selected_procedures weight: 10
SELECT CAST(DATE_TRUNC('month', CAST("l"."service_date" AS TIMESTAMP)) AS DATE) AS "c0",
       CAST("i"."status" AS TEXT) AS "c1", SUM("l"."charge" * "l"."quantity") AS "m0", COUNT(1) AS "m1"
FROM "invoice_lines" "l"
INNER JOIN "invoices" "i" ON "l"."invoice_number" = "i"."invoice_number"
WHERE CAST("l"."procedure_code" AS TEXT) IN ({code_list})
GROUP BY 1, 2
ORDER BY 1, 2;

-- report: receivables_aging weight: 10
SELECT "t"."bucket", COUNT(*) AS "m0", SUM("t"."balance") AS "m1"
FROM (SELECT CASE WHEN DATE '{date}' - "i"."issue_date" <= 30 THEN '0-30'
                  WHEN DATE '{date}' - "i"."issue_date" <= 90 THEN '31-90'
                  WHEN DATE '{date}' - "i"."issue_date" <= 365 THEN '91-365'
                  ELSE 'older' END AS "bucket",
             "i"."total" - COALESCE("p"."paid", 0) AS "balance"
      FROM "invoices" "i"
      LEFT JOIN (SELECT "invoice_number", SUM("amount") AS "paid"
                 FROM "payments"
                 WHERE "payment_date" <= DATE '{date}'
                 GROUP BY 1) "p" ON "p"."invoice_number" = "i"."invoice_number"
      WHERE "i"."issue_date" <= DATE '{date}' AND "i"."status" NOT IN ('void')) "t"
WHERE "t"."balance" > 0
GROUP BY 1
ORDER BY 1;

-- report: top_providers weight: 10
SELECT * FROM (
    SELECT "g".*, RANK() OVER (PARTITION BY "g"."region" ORDER BY "g"."m0" DESC) AS "position",
           SUM("g"."m0") OVER (PARTITION BY "g"."region") AS "region_total"
    FROM (SELECT "v"."region", "v"."provider_name", SUM("l"."charge") AS "m0"
          FROM "invoice_lines" "l"
          JOIN "invoices" "i" ON "i"."invoice_number" = "l"."invoice_number"
          JOIN "providers" "v" ON "v"."provider_code" = "i"."provider_code"
          WHERE "i"."issue_date" BETWEEN DATE '{date}' - 365 AND DATE '{date}'
          GROUP BY 1, 2) "g") "r"
WHERE "position" <= 5
ORDER BY "region", "position", "provider_name";

-- report: age_bands weight: 10
SELECT CAST(FLOOR(({year} - EXTRACT(YEAR FROM "a"."birth_date")) / 10) AS INTEGER) * 10 AS "c0",
       COUNT(DISTINCT "a"."patient_number") AS "m0", COUNT(DISTINCT "i"."provider_code") AS "m1",
       SUM("i"."total") AS "m2"
FROM "invoices" "i"
JOIN "patients" "a" ON "a"."patient_number" = "i"."patient_number"
WHERE "a"."segment" = '{segment}' OR UPPER("a"."country") = UPPER('{country}')
GROUP BY 1
ORDER BY 1;

-- report: days_to_pay weight: 10
SELECT "v"."region", "p"."method", COUNT(*) AS "m0",
       ROUND(AVG("p"."payment_date" - "i"."issue_date"), 2) AS "m1", SUM("p"."amount") AS "m2"
FROM "payments" "p"
JOIN "invoices" "i" ON "i"."invoice_number" = "p"."invoice_number"
JOIN "providers" "v" ON "v"."provider_code" = "i"."provider_code"
GROUP BY 1, 2
ORDER BY 1, 2;

-- report: patient_concentration weight: 10
SELECT "decile", COUNT(*) AS "m0", SUM("spent") AS "m1"
FROM (SELECT "spent", NTILE(10) OVER (ORDER BY "spent" DESC, "patient_number") AS "decile"
      FROM (SELECT "patient_number", SUM("total") AS "spent" FROM "invoices" GROUP BY 1) "s") "d"
GROUP BY 1
ORDER BY 1;

-- report: latest_invoice weight: 10
SELECT "status", COUNT(*) AS "m0", SUM("total") AS "m1"
FROM (SELECT "status", "total",
             ROW_NUMBER() OVER (PARTITION BY "patient_number"
                                ORDER BY "issue_date" DESC, "invoice_number") AS "position"
      FROM "invoices"
      WHERE "issue_date" <= DATE '{date}') "t"
WHERE "position" = 1
GROUP BY 1
ORDER BY 1;

-- report: duplicate_charges weight: 10
SELECT "procedure_code", COUNT(*) AS "m0", SUM("charged") AS "m1"
FROM (SELECT "i"."patient_number", "l"."procedure_code", "l"."service_date",
             SUM("l"."charge") AS "charged"
      FROM "invoice_lines" "l"
      JOIN "invoices" "i" ON "i"."invoice_number" = "l"."invoice_number"
      WHERE "l"."service_date" > DATE '{date}' - 365 AND "l"."service_date" <= DATE '{date}'
      GROUP BY 1, 2, 3
      HAVING COUNT(*) > 1) "t"
GROUP BY 1
ORDER BY 3 DESC, 1
LIMIT 25;

-- report: payment_page weight: 10
SELECT "payment_reference", "payment_date", "amount"
FROM "payments"
WHERE "method" IN ('card', 'transfer') AND "payment_date" <= DATE '{date}'
ORDER BY "amount" DESC, "payment_reference"
LIMIT 100 OFFSET 200000;
