-- Product analytics. Every key is a uuid or text, and a few users and pages have most events.

CREATE TABLE accounts (
    account_key text PRIMARY KEY,
    account_name text NOT NULL,
    segment text NOT NULL,
    industry text NOT NULL
) WITH (mpp.replicated);

CREATE TABLE users (
    user_id uuid PRIMARY KEY,
    account_key text NOT NULL,
    email text NOT NULL,
    signup_date date NOT NULL,
    country text NOT NULL
) WITH (mpp.distributed_by = 'user_id');

CREATE TABLE pages (
    url text PRIMARY KEY,
    category text NOT NULL,
    word_count integer NOT NULL
) WITH (mpp.replicated);

CREATE TABLE visits (
    visit_id uuid PRIMARY KEY,
    user_id uuid NOT NULL,
    started_at timestamp NOT NULL,
    device text NOT NULL,
    campaign text
) WITH (mpp.distributed_by = 'visit_id', mpp.order_by = 'started_at');

CREATE TABLE events (
    visit_id uuid NOT NULL,
    user_id uuid NOT NULL,
    occurred_at timestamp NOT NULL,
    event_type text NOT NULL,
    url text NOT NULL,
    duration_ms integer NOT NULL,
    revenue numeric(10, 2)
) WITH (mpp.distributed_by = 'visit_id', mpp.order_by = 'occurred_at');
