package catalog

// dependencyGraph records which cached descriptors were built from which objects. A node is a group
// of pgClass, pgType or pgNamespace.
type dependencyGraph struct {
	dependents   map[groupKey]map[groupKey]struct{}
	dependencies map[groupKey][]groupKey
}

func newDependencyGraph() *dependencyGraph {
	return &dependencyGraph{map[groupKey]map[groupKey]struct{}{}, map[groupKey][]groupKey{}}
}

// getOwner returns the node that a group of rows describes, if there is one.
func getOwner(group groupKey) (groupKey, bool) {
	switch group.catalog {
	case pgClass, pgAttribute, pgIndex, pgInherits, pgConstraint, pgAttrdef:
		return groupKey{pgClass, group.oid}, true
	case pgType, pgEnum, pgRange, rangesByMultirange, constraintsByDomain:
		return groupKey{pgType, group.oid}, true
	default:
		return group, group.catalog == pgNamespace
	}
}

// addEdge does nothing if the graph is nil.
func (g *dependencyGraph) addEdge(dependent, dependency groupKey) {
	if g == nil {
		return
	}
	dependents := g.dependents[dependency]
	if dependents == nil {
		dependents = map[groupKey]struct{}{}
		g.dependents[dependency] = dependents
	}
	if _, exists := dependents[dependent]; !exists {
		dependents[dependent] = struct{}{}
		g.dependencies[dependent] = append(g.dependencies[dependent], dependency)
	}
}

// removeEdges removes the dependencies of a node.
func (g *dependencyGraph) removeEdges(dependent groupKey) {
	for _, dependency := range g.dependencies[dependent] {
		if delete(g.dependents[dependency], dependent); len(g.dependents[dependency]) == 0 {
			delete(g.dependents, dependency)
		}
	}
	delete(g.dependencies, dependent)
}

// collectDependents adds node and everything that transitively depends on it to nodes.
func (g *dependencyGraph) collectDependents(nodes map[groupKey]bool, node groupKey) {
	if nodes[node] {
		return
	}
	nodes[node] = true
	for dependent := range g.dependents[node] {
		g.collectDependents(nodes, dependent)
	}
}
