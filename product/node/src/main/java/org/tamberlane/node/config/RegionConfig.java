package org.tamberlane.node.config;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A region.
 *
 * @param noticeUrl what its bids' notice URLs start with; it has no trailing slash
 * @param routes for a node's address, the one that this region dials instead
 * @param routesByNode the same for single nodes of the region, which comes first
 * @param profileStore null if its profiles node is its store of users
 */
public record RegionConfig(
        String name,
        String noticeUrl,
        Map<Address, Address> routes,
        Map<String, Map<Address, Address>> routesByNode,
        @Nullable StoreConfig profileStore) {}
