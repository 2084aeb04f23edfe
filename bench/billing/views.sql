CREATE MATERIALIZED VIEW procedure_months WITH (mpp.incremental, mpp.order_by = 'procedure_code') AS
SELECT date_trunc('month', l.service_date::timestamp)::date AS month, l.procedure_code, i.status,
       count(*) AS line_count, sum(l.charge * l.quantity) AS amount
FROM invoice_lines l JOIN invoices i USING (invoice_number)
GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW provider_days
WITH (mpp.incremental, mpp.distributed_by = 'provider_code', mpp.order_by = 'issue_date') AS
SELECT i.issue_date, i.provider_code, sum(l.charge) AS charge
FROM invoice_lines l JOIN invoices i USING (invoice_number)
GROUP BY 1, 2;

CREATE MATERIALIZED VIEW payment_delays WITH (mpp.incremental) AS
SELECT i.provider_code, p.method, count(*) AS payment_count,
       avg(p.payment_date - i.issue_date) AS day_count, sum(p.amount) AS amount
FROM payments p JOIN invoices i USING (invoice_number)
GROUP BY 1, 2;

CREATE MATERIALIZED VIEW patient_totals WITH (mpp.incremental) AS
SELECT patient_number, sum(total) AS total
FROM invoices
GROUP BY 1;
