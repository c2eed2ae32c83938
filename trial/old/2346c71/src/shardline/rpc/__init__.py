"""How messages travel between the roles: connections, clients and servers."""
