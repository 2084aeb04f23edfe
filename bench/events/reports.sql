-- The format and the placeholders are those of jarrow/reports.sql.

-- report: country_activity weight: 10
SELECT e.event_type, count(*) AS event_count, sum(e.revenue) AS revenue
FROM events e JOIN users u ON u.user_id = e.user_id
WHERE u.country = '{country}'
GROUP BY e.event_type
ORDER BY e.event_type;

-- report: category_engagement weight: 10
SELECT p.category, count(*) AS view_count, round(avg(e.duration_ms), 2) AS average_ms
FROM events e JOIN pages p ON p.url = e.url
WHERE e.event_type = 'view' AND p.word_count > 500 AND e.occurred_at >= DATE '{date}' - 365
GROUP BY p.category
ORDER BY p.category;

-- report: top_pages weight: 10
SELECT url, count(*) AS event_count, count(DISTINCT user_id) AS user_count
FROM events
WHERE occurred_at >= DATE '{date}' - 180 AND occurred_at < DATE '{date}'
GROUP BY url
ORDER BY event_count DESC, url
LIMIT 50;

-- report: monthly_active_users weight: 10
SELECT CAST(date_trunc('month', occurred_at) AS date) AS month, count(DISTINCT user_id) AS users
FROM events
WHERE extract(year FROM occurred_at) = {year}
GROUP BY 1
ORDER BY 1;

-- report: funnel weight: 10
SELECT v.device, count(*) AS visit_count, sum(f.has_cart) AS cart_count,
       sum(f.has_cart * f.has_purchase) AS purchase_count
FROM (SELECT visit_id, max(CASE WHEN event_type = 'add_to_cart' THEN 1 ELSE 0 END) AS has_cart,
             max(CASE WHEN event_type = 'purchase' THEN 1 ELSE 0 END) AS has_purchase
      FROM events
      GROUP BY visit_id) f
JOIN visits v ON v.visit_id = f.visit_id
GROUP BY v.device
ORDER BY v.device;

-- report: campaign_revenue weight: 10
SELECT coalesce(v.campaign, '(direct)') AS campaign, a.segment, sum(e.revenue) AS revenue
FROM events e
JOIN visits v ON v.visit_id = e.visit_id
JOIN users u ON u.user_id = v.user_id
JOIN accounts a ON a.account_key = u.account_key
WHERE e.event_type = 'purchase' AND a.industry <> '{industry}'
GROUP BY 1, 2
ORDER BY revenue DESC, 1, 2
LIMIT 100;

-- report: account_pages weight: 10
SELECT a.account_name, count(*) AS event_count, max(e.occurred_at) AS last_seen
FROM events e
JOIN pages p ON p.url = e.url
JOIN users u ON u.user_id = e.user_id
JOIN accounts a ON a.account_key = u.account_key
WHERE p.category = '{category}' AND a.segment = '{segment}'
GROUP BY a.account_name
ORDER BY event_count DESC, a.account_name
LIMIT 20;

-- report: visit_gaps weight: 10
SELECT CASE WHEN previous_start IS NULL THEN 'first'
            WHEN started_at < previous_start + INTERVAL '1 day' THEN 'day'
            WHEN started_at < previous_start + INTERVAL '30 days' THEN 'month'
            ELSE 'later' END AS gap, count(*) AS visit_count
FROM (SELECT started_at,
             lag(started_at) OVER (PARTITION BY user_id ORDER BY started_at) AS previous_start
      FROM visits) t
GROUP BY 1
ORDER BY 1;

-- report: churned_users weight: 10
SELECT split_part(u.email, '@', 2) AS domain, count(*) AS user_count
FROM users u
WHERE NOT EXISTS (SELECT 1 FROM events e
                  WHERE e.user_id = u.user_id AND e.occurred_at >= DATE '{date}' - 120)
GROUP BY 1
ORDER BY user_count DESC, domain
LIMIT 20;

-- report: user_page_pairs weight: 10
SELECT event_count, count(*) AS pair_count
FROM (SELECT user_id, url, count(*) AS event_count
      FROM events
      WHERE url LIKE '%/shop/%' OR url LIKE '%/docs/%'
      GROUP BY user_id, url) t
GROUP BY event_count
ORDER BY event_count
LIMIT 30;
