synctree_add_test(node synctree_node)
