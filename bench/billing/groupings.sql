-- Reports with up to millions of groups, by keys that are not the distribution key. The format and the
-- placeholders are those of jarrow/reports.sql.

-- report: monthly_patients weight: 10
SELECT CAST(date_trunc('month', issue_date) AS date) AS month,
       count(DISTINCT patient_number) AS patient_count,
       count(DISTINCT provider_code) AS provider_count, sum(total) AS total
FROM invoices
WHERE issue_date <= DATE '{date}'
GROUP BY 1
ORDER BY 1;

-- report: providers_per_patient weight: 10
SELECT least(provider_count, 30) AS provider_count, count(*) AS patient_count, sum(total) AS total
FROM (SELECT patient_number, count(DISTINCT provider_code) AS provider_count, sum(total) AS total
      FROM invoices
      WHERE issue_date <= DATE '{date}'
      GROUP BY 1) t
GROUP BY 1
ORDER BY 1;

-- report: loyal_patients weight: 10
SELECT v.region, count(*) AS pair_count, sum(t.total) AS total
FROM (SELECT provider_code, patient_number, sum(total) AS total
      FROM invoices
      WHERE status <> 'void' AND issue_date <= DATE '{date}'
      GROUP BY 1, 2
      HAVING max(issue_date) - min(issue_date) > 90) t
JOIN providers v ON v.provider_code = t.provider_code
GROUP BY 1
ORDER BY 1;

-- report: procedure_peak_days weight: 10
SELECT p.category, max(t.charge) AS peak_charge, count(*) AS day_count
FROM (SELECT procedure_code, service_date, sum(charge) AS charge
      FROM invoice_lines
      WHERE service_date > DATE '{date}' - 730 AND service_date <= DATE '{date}'
      GROUP BY 1, 2) t
JOIN procedures p ON p.procedure_code = t.procedure_code
GROUP BY 1
ORDER BY 1;

-- report: category_patients weight: 10
SELECT p.category, extract(quarter FROM l.service_date) AS quarter,
       count(DISTINCT i.patient_number) AS patient_count, sum(l.charge) AS charge
FROM invoice_lines l
JOIN invoices i ON i.invoice_number = l.invoice_number
JOIN procedures p ON p.procedure_code = l.procedure_code
WHERE extract(year FROM l.service_date) = {year}
GROUP BY 1, 2
ORDER BY 1, 2;

-- report: installments weight: 10
SELECT payment_count, count(*) AS invoice_count, sum(amount) AS amount, max(day_count) AS day_count
FROM (SELECT invoice_number, count(*) AS payment_count, sum(amount) AS amount,
             max(payment_date) - min(payment_date) AS day_count
      FROM payments
      WHERE payment_date <= DATE '{date}'
      GROUP BY 1) t
GROUP BY 1
ORDER BY 1;

-- report: patient_years weight: 10
SELECT a.segment, t.year, count(*) AS patient_count, max(t.charge) AS charge
FROM (SELECT i.patient_number, extract(year FROM l.service_date) AS year, sum(l.charge) AS charge
      FROM invoice_lines l
      JOIN invoices i ON i.invoice_number = l.invoice_number
      WHERE l.service_date <= DATE '{date}'
      GROUP BY 1, 2) t
JOIN patients a ON a.patient_number = t.patient_number
GROUP BY 1, 2
ORDER BY 1, 2;

-- report: monthly_median_charge weight: 10
SELECT CAST(date_trunc('month', service_date) AS date) AS month,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY CAST(charge AS double precision)) AS median_charge,
       sum(charge) AS charge
FROM invoice_lines
WHERE service_date > DATE '{date}' - 365 AND service_date <= DATE '{date}'
GROUP BY 1
ORDER BY 1;

-- report: provider_median_invoice weight: 10
SELECT provider_code, percentile_disc(0.5) WITHIN GROUP (ORDER BY total) AS median_total,
       count(*) AS invoice_count
FROM invoices
WHERE issue_date <= DATE '{date}'
GROUP BY 1
ORDER BY invoice_count DESC, provider_code
LIMIT 50;
