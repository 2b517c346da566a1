# Sittings: what scans and chunks can share

A worker's thread takes several waiting orders at once, a *sitting*. It decodes each variant once for all the
scans that ask about it, and reads each scan's design once for all its chunks.
