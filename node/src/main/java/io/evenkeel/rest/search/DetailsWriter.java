package io.evenkeel.rest.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.index.LoneListing;
import io.evenkeel.query.Collapse;
import io.evenkeel.query.HitDetails;
import io.evenkeel.query.explain.Explainer;
import io.evenkeel.rest.RawJson;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.search.SearchResult;
import io.evenkeel.store.Listing;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes a hit's {@code fields} and {@code _explanation}. */
final class DetailsWriter {
  private DetailsWriter() {}

  /** Those of a listing, whose fields have its group if it is a collapsed hit. */
  static void write(
      JsonGenerator json,
      @Nullable HitDetails details,
      Schema schema,
      @Nullable Collapse collapse,
      SearchResult.Shown shown)
      throws IOException {
    ObjectNode group = StrictJson.newObject();
    if (collapse != null) {
      collapse.addGroup(shown.hit(), group);
    }
    write(json, details, schema, shown.listing(), group);
  }

  /** Those of a listing, with a group's fields among its own. */
  static void write(
      JsonGenerator json,
      @Nullable HitDetails details,
      Schema schema,
      Listing listing,
      ObjectNode group)
      throws IOException {
    byte[] source = requireNonNull(listing.source());
    int version = listing.mappingVersion();
    if (details != null) {
      details.fields().write(source, version, "", group, json);
    } else if (!group.isEmpty()) {
      RawJson.writeField(json, "fields", StrictJson.MAPPER.writeValueAsBytes(group));
    }
    if (details != null && details.explainer() != null) {
      writeExplanation(json, details.explainer(), listing.id(), schema.analyse(source, version));
    }
  }

  /** Those of a nested object, which {@code placed} holds under its whole path. */
  static void write(
      JsonGenerator json,
      @Nullable HitDetails details,
      Listing listing,
      String path,
      byte[] placed,
      AnalysedListing object)
      throws IOException {
    if (details != null) {
      details.fields().write(placed, listing.mappingVersion(), path, StrictJson.newObject(), json);
      if (details.explainer() != null) {
        writeExplanation(json, details.explainer(), listing.id(), object);
      }
    }
  }

  private static void writeExplanation(
      JsonGenerator json, Explainer explainer, String id, AnalysedListing values)
      throws IOException {
    json.writeFieldName("_explanation");
    Explainer.write(LoneListing.explain(explainer, id, values), json);
  }
}
