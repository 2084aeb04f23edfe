CREATE INDEX invoices_by_patient ON invoices USING mpp_copy (patient_number)
    INCLUDE (provider_code, issue_date, status, total);

CREATE INDEX payments_by_invoice ON payments USING mpp_copy (invoice_number)
    INCLUDE (payment_date, method, amount) WITH (order_by = 'payment_date');
