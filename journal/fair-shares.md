# Several analysts in one pass
