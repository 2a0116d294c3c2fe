package io.evenkeel.map;

/**
 * The cluster's index.
 *
 * @param id above that of every index created before it
 * @param definition its settings and mappings as JSON, which this package does not read
 * @param mappingVersion 1 at creation, and one more with each update
 */
public record IndexInfo(
    long id, String name, String definition, int mappingVersion, long createdMillis) {}
