package io.evenkeel.map;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One of the cluster's indexes.
 *
 * @param id the version of the map that first had it
 * @param definition its settings and mappings as JSON
 * @param mappingVersion 1 at creation, and one more with each update
 */
public record IndexInfo(
    long id, String name, String definition, int mappingVersion, long createdMillis) {
  /** Each index's mapping version, by its id. */
  public static Map<Long, Integer> mappingVersions(List<IndexInfo> indexes) {
    var versions = new TreeMap<Long, Integer>();
    indexes.forEach(index -> versions.put(index.id, index.mappingVersion));
    return versions;
  }

  /** The length of their definitions together. */
  static long definitionChars(List<IndexInfo> indexes) {
    return indexes.stream().mapToLong(index -> index.definition.length()).sum();
  }

  IndexInfo named(String next) {
    return new IndexInfo(id, next, definition, mappingVersion + 1, createdMillis);
  }

  IndexInfo definedAs(String next) {
    return new IndexInfo(id, name, next, mappingVersion + 1, createdMillis);
  }
}
