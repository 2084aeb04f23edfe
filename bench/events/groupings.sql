-- Reports with up to millions of groups, by keys that are not the distribution key. The format and the
-- placeholders are those of jarrow/reports.sql.

-- report: weekly_active_users weight: 10
SELECT CAST(date_trunc('week', occurred_at) AS date) AS week, count(DISTINCT user_id) AS user_count,
       count(*) AS event_count
FROM events
WHERE occurred_at >= DATE '{date}' - 730 AND occurred_at < DATE '{date}'
GROUP BY 1
ORDER BY 1;

-- report: daily_reach weight: 10
SELECT CAST(occurred_at AS date) AS day, count(DISTINCT user_id) AS user_count,
       count(DISTINCT url) AS page_count, sum(revenue) AS revenue
FROM events
WHERE occurred_at >= DATE '{date}' - 180 AND occurred_at < DATE '{date}'
GROUP BY 1
ORDER BY 1;

-- report: user_value_bands weight: 10
SELECT least(event_count, 100) AS band, count(*) AS user_count, sum(revenue) AS revenue,
       max(last_seen) AS last_seen
FROM (SELECT user_id, count(*) AS event_count, sum(revenue) AS revenue, max(occurred_at) AS last_seen
      FROM events
      WHERE occurred_at < DATE '{date}'
      GROUP BY user_id) t
GROUP BY 1
ORDER BY 1;

-- report: cohort_retention weight: 10
SELECT extract(year FROM u.signup_date) AS cohort, m.month, count(*) AS user_count,
       sum(m.duration_ms) AS duration_ms
FROM (SELECT user_id, CAST(date_trunc('month', occurred_at) AS date) AS month,
             sum(duration_ms) AS duration_ms
      FROM events
      WHERE occurred_at >= DATE '{date}' - 540 AND occurred_at < DATE '{date}'
      GROUP BY 1, 2) m
JOIN users u ON u.user_id = m.user_id
GROUP BY 1, 2
ORDER BY 1, 2;

-- report: returning_readers weight: 10
SELECT p.category, count(*) AS pair_count, sum(t.duration_ms) AS duration_ms
FROM (SELECT user_id, url, sum(duration_ms) AS duration_ms
      FROM events
      WHERE occurred_at >= DATE '{date}' - 365 AND occurred_at < DATE '{date}'
      GROUP BY user_id, url
      HAVING count(*) > 1) t
JOIN pages p ON p.url = t.url
GROUP BY 1
ORDER BY 1;

-- report: page_peak_days weight: 10
SELECT least(peak_count, 50) AS peak_count, count(*) AS page_count, sum(day_count) AS day_count
FROM (SELECT url, max(event_count) AS peak_count, count(*) AS day_count
      FROM (SELECT url, CAST(occurred_at AS date) AS day, count(*) AS event_count
            FROM events
            WHERE occurred_at >= DATE '{date}' - 365 AND occurred_at < DATE '{date}'
            GROUP BY 1, 2) d
      GROUP BY url) t
GROUP BY 1
ORDER BY 1;

-- report: country_quarter_users weight: 10
SELECT u.country, CAST(date_trunc('quarter', e.occurred_at) AS date) AS quarter,
       count(DISTINCT e.user_id) AS user_count, sum(e.revenue) AS revenue
FROM events e
JOIN users u ON u.user_id = e.user_id
WHERE extract(year FROM e.occurred_at) = {year}
GROUP BY 1, 2
ORDER BY 1, 2;

-- report: category_latency weight: 10
SELECT p.category, percentile_cont(0.5) WITHIN GROUP (ORDER BY e.duration_ms) AS median_ms,
       percentile_cont(0.95) WITHIN GROUP (ORDER BY e.duration_ms) AS p95_ms, count(*) AS event_count
FROM events e
JOIN pages p ON p.url = e.url
WHERE e.occurred_at >= DATE '{date}' - 365 AND e.occurred_at < DATE '{date}'
GROUP BY 1
ORDER BY 1;

-- report: slowest_users weight: 10
SELECT user_id, percentile_cont(0.5) WITHIN GROUP (ORDER BY duration_ms) AS median_ms
FROM events
WHERE occurred_at >= DATE '{date}' - 365 AND occurred_at < DATE '{date}'
GROUP BY user_id
HAVING count(*) >= 10
ORDER BY median_ms DESC, user_id
LIMIT 20;
