# Striped links

A site and a coordinator cut their messages into pieces, and use several connections if lost packets hold one back.
