CREATE INDEX events_by_user ON events USING mpp_copy (user_id)
    INCLUDE (occurred_at, event_type, url, revenue) WITH (order_by = 'occurred_at');

CREATE INDEX visits_by_user ON visits USING mpp_copy (user_id)
    INCLUDE (started_at) WITH (order_by = 'user_id, started_at');
