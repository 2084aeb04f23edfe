-- Medical billing. Three fact tables, sparse 64-bit keys and text codes; a few providers and
-- procedures have most rows.

CREATE TABLE patients (
    patient_number bigint PRIMARY KEY,
    birth_date date NOT NULL,
    country varchar(20) NOT NULL,
    segment varchar(20) NOT NULL
) WITH (mpp.distributed_by = 'patient_number');

CREATE TABLE providers (
    provider_code varchar(16) PRIMARY KEY,
    provider_name varchar(60) NOT NULL,
    region varchar(20) NOT NULL
) WITH (mpp.replicated);

CREATE TABLE procedures (
    procedure_code varchar(8) PRIMARY KEY,
    category varchar(20) NOT NULL,
    list_price numeric(10, 2) NOT NULL
) WITH (mpp.replicated);

CREATE TABLE invoices (
    invoice_number bigint PRIMARY KEY,
    patient_number bigint NOT NULL,
    provider_code varchar(16) NOT NULL,
    issue_date date NOT NULL,
    status varchar(10) NOT NULL,
    total numeric(12, 2) NOT NULL
) WITH (mpp.distributed_by = 'invoice_number', mpp.order_by = 'issue_date');

CREATE TABLE invoice_lines (
    invoice_number bigint NOT NULL,
    procedure_code varchar(8) NOT NULL,
    service_date date NOT NULL,
    quantity smallint NOT NULL,
    charge numeric(12, 2) NOT NULL,
    discount double precision
) WITH (mpp.distributed_by = 'invoice_number', mpp.order_by = 'service_date');

CREATE TABLE payments (
    payment_reference varchar(24) PRIMARY KEY,
    invoice_number bigint NOT NULL,
    payment_date date NOT NULL,
    method varchar(10) NOT NULL,
    amount numeric(12, 2) NOT NULL
) WITH (mpp.distributed_by = 'payment_reference', mpp.order_by = 'payment_date');
