# The expiry metric omits the CA

Found in unreleased work after 0.2.0, by a model.

`credentials_expiry_unix_seconds` was the earlier expiry of the node's certificate and its token. A certificate can be issued for longer than its CA
remains valid. No alert would then precede the failure of every new connection.

The metric now has the earliest expiry in the verified chain, at no cost. `test_expiry_metric_includes_the_ca` shows it.
