-- Reports by customer over a range of dates.
CREATE INDEX shipments_by_customer_day ON shipments USING mpp_copy (customer_id)
    INCLUDE (ship_date, destination_id, currency_id, payment_terms, freight_charge)
    WITH (order_by = 'ship_date, customer_id');

-- Reports on some of the facilities, and the statement of one customer.
CREATE INDEX shipments_by_facility ON shipments USING mpp_copy (customer_id)
    INCLUDE (ship_date, product_id, facility_id, destination_id, carrier_id, service_id, vehicle_id,
             driver_id, currency_id, cost_center_id, status_id, tracking_number, piece_count,
             weight_kg, freight_charge, fuel_surcharge, carrier_cost)
    WITH (order_by = 'facility_id, ship_date');

CREATE INDEX claims_by_shipment ON claims USING mpp_copy (shipment_id)
    INCLUDE (filed_date, reason, claimed_amount) WITH (order_by = 'filed_date');
