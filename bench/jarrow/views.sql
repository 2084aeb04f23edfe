CREATE MATERIALIZED VIEW ledger_days WITH (mpp.incremental, mpp.order_by = 'ship_date') AS
SELECT ship_date, cost_center_id, currency_id, count(*) AS shipment_count,
       sum(freight_charge) AS freight, sum(fuel_surcharge) AS fuel, sum(carrier_cost) AS cost
FROM shipments
GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW facility_days WITH (mpp.incremental, mpp.order_by = 'ship_date') AS
SELECT ship_date, facility_id, sum(freight_charge) AS freight
FROM shipments
GROUP BY 1, 2;

CREATE MATERIALIZED VIEW revenue_months
WITH (mpp.incremental, mpp.order_by = 'year, tier, distance_km') AS
SELECT c.year, c.month, v.tier, s.distance_km, count(*) AS shipment_count,
       sum(s.freight_charge * (1 - s.discount_rate) + s.fuel_surcharge) AS revenue
FROM shipments s
JOIN calendar c ON c.calendar_date = s.ship_date
JOIN services v USING (service_id)
GROUP BY 1, 2, 3, 4;

CREATE MATERIALIZED VIEW carrier_days WITH (mpp.incremental, mpp.order_by = 'ship_date') AS
SELECT s.ship_date, s.carrier_id, t.is_billable, count(*) AS shipment_count,
       count(*) FILTER (WHERE s.transit_hours > v.promised_hours) AS late_count,
       avg(s.transit_hours) AS average_hours, sum(s.carrier_cost) AS cost
FROM shipments s
JOIN services v USING (service_id)
JOIN statuses t USING (status_id)
GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW lane_days
WITH (mpp.incremental, mpp.order_by = 'origin_region, destination_region, ship_date') AS
SELECT s.ship_date, f.region AS origin_region, d.region AS destination_region, f.country AS origin,
       d.country AS destination, sum(s.weight_kg) AS weight_kg,
       sum(s.freight_charge + s.fuel_surcharge - s.carrier_cost) AS margin
FROM shipments s
JOIN facilities f USING (facility_id)
JOIN destinations d USING (destination_id)
GROUP BY 1, 2, 3, 4, 5;

CREATE MATERIALIZED VIEW brand_years WITH (mpp.incremental, mpp.order_by = 'category') AS
SELECT c.year, p.category, p.brand, f.region, sum(s.freight_charge) AS freight,
       sum(s.piece_count) AS piece_count
FROM shipments s
JOIN calendar c ON c.calendar_date = s.ship_date
JOIN products p USING (product_id)
JOIN facilities f USING (facility_id)
GROUP BY 1, 2, 3, 4;

CREATE MATERIALIZED VIEW claim_days WITH (mpp.incremental, mpp.order_by = 'filed_date') AS
SELECT m.filed_date, s.carrier_id, m.reason, count(*) AS claim_count,
       sum(m.claimed_amount) AS claimed_amount, sum(s.freight_charge) AS freight
FROM claims m
JOIN shipments s USING (shipment_id)
GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW customer_claim_days
WITH (mpp.incremental, mpp.distributed_by = 'customer_id', mpp.order_by = 'ship_date') AS
SELECT s.ship_date, s.customer_id, sum(m.claimed_amount) AS claimed_amount
FROM claims m
JOIN shipments s USING (shipment_id)
GROUP BY 1, 2;

CREATE MATERIALIZED VIEW ledger_months WITH (mpp.incremental, mpp.order_by = 'month') AS
SELECT date_trunc('month', ship_date::timestamp)::date AS month, cost_center_id, currency_id,
       count(*) AS shipment_count, sum(freight_charge) AS freight, sum(fuel_surcharge) AS fuel,
       sum(carrier_cost) AS cost
FROM shipments
GROUP BY 1, 2, 3;

-- Rates and transport modes change, and each change would affect many rows. This view therefore
-- groups by the keys of their tables, which the report joins.
CREATE MATERIALIZED VIEW margin_quarters
WITH (mpp.incremental,
      mpp.order_by = 'year, origin_region, tier, quarter, segment, division, fuel_type, industry') AS
SELECT c.year, f.region AS origin_region, v.tier, c.quarter, u.segment, o.division, h.fuel_type,
       u.industry, d.region AS destination_region, s.carrier_id, s.currency_id,
       sum(s.freight_charge - s.carrier_cost) AS margin
FROM shipments s
JOIN calendar c ON c.calendar_date = s.ship_date
JOIN customers u USING (customer_id)
JOIN products p USING (product_id)
JOIN facilities f USING (facility_id)
JOIN destinations d USING (destination_id)
JOIN services v USING (service_id)
JOIN vehicles h USING (vehicle_id)
JOIN drivers i USING (driver_id)
JOIN cost_centers o USING (cost_center_id)
JOIN statuses t USING (status_id)
WHERE NOT p.is_hazardous AND i.employment_type <> 'agency' AND t.is_billable
GROUP BY 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11;
