# What the checks cannot compare is held

Several leaks had one cause: where a site could not compare a new column with an earlier one, the pair passed. Each site now keeps the values of all columns, and a comparison that still cannot be made holds the scan.
