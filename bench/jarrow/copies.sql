-- Reports by customer over a range of dates. One node has all columns of a customer's statement.
CREATE INDEX shipments_by_customer_day ON shipments USING mpp_copy (customer_id)
    INCLUDE (ship_date, destination_id, currency_id, payment_terms, freight_charge, fuel_surcharge,
             status_id, tracking_number)
    WITH (order_by = 'ship_date, customer_id');

CREATE INDEX claims_by_shipment ON claims USING mpp_copy (shipment_id)
    INCLUDE (filed_date, reason, claimed_amount) WITH (order_by = 'filed_date');
