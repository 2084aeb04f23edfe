CREATE MATERIALIZED VIEW country_events WITH (mpp.incremental) AS
SELECT u.country, e.event_type, count(*) AS event_count, sum(e.revenue) AS revenue
FROM events e JOIN users u USING (user_id)
GROUP BY 1, 2;

CREATE MATERIALIZED VIEW category_days WITH (mpp.incremental, mpp.order_by = 'day') AS
SELECT e.occurred_at::date AS day, p.category, count(*) AS view_count, avg(e.duration_ms) AS duration_ms
FROM events e JOIN pages p USING (url)
WHERE e.event_type = 'view' AND p.word_count > 500
GROUP BY 1, 2;

CREATE MATERIALIZED VIEW campaign_totals WITH (mpp.incremental) AS
SELECT v.campaign, a.segment, a.industry, sum(e.revenue) AS revenue
FROM events e
JOIN visits v USING (visit_id)
JOIN users u ON u.user_id = v.user_id
JOIN accounts a USING (account_key)
WHERE e.event_type = 'purchase'
GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW account_categories WITH (mpp.incremental, mpp.order_by = 'category') AS
SELECT p.category, u.account_key, count(*) AS event_count, max(e.occurred_at) AS last_seen
FROM events e JOIN pages p USING (url) JOIN users u USING (user_id)
GROUP BY 1, 2;

CREATE MATERIALIZED VIEW user_months
WITH (mpp.incremental, mpp.distributed_by = 'user_id', mpp.order_by = 'month') AS
SELECT date_trunc('month', occurred_at) AS month, user_id, count(*) AS event_count
FROM events
GROUP BY 1, 2;

CREATE MATERIALIZED VIEW visit_stages WITH (mpp.incremental) AS
SELECT visit_id, max(CASE WHEN event_type = 'add_to_cart' THEN 1 ELSE 0 END) AS has_cart,
       max(CASE WHEN event_type = 'purchase' THEN 1 ELSE 0 END) AS has_purchase
FROM events
GROUP BY 1;
