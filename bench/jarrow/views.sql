CREATE MATERIALIZED VIEW ledger_days WITH (mpp.incremental, mpp.order_by = 'ship_date') AS
SELECT ship_date, cost_center_id, currency_id, count(*) AS shipment_count,
       sum(freight_charge) AS freight, sum(fuel_surcharge) AS fuel, sum(carrier_cost) AS cost
FROM shipments
GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW facility_days WITH (mpp.incremental, mpp.order_by = 'ship_date') AS
SELECT ship_date, facility_id, sum(freight_charge) AS freight
FROM shipments
GROUP BY 1, 2;
