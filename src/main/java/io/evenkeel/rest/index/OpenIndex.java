package io.evenkeel.rest.index;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.schema.Schema;
import java.util.List;

/** An index as of one version of the map, with its mapping parsed. */
public record OpenIndex(IndexInfo info, Schema schema) {
  static OpenIndex of(IndexInfo info) {
    return new OpenIndex(info, Schema.parse(info.definition()));
  }

  public long id() {
    return info.id();
  }

  public String name() {
    return info.name();
  }

  /** False while it is {@linkplain RestoredIndexes being restored}. */
  public boolean isWhole() {
    return schema.restore() == null;
  }

  public static List<String> names(List<OpenIndex> indexes) {
    return indexes.stream().map(OpenIndex::name).toList();
  }

  /** Differs from that of every other index that the cluster has held. */
  public String uuid() {
    return Long.toString(info.createdMillis(), Character.MAX_RADIX) + "-" + info.id();
  }

  /** The next definition, with more mappings. */
  String withMappings(JsonNode mappings) {
    return schema.withMappings(mappings, info.mappingVersion() + 1);
  }
}
