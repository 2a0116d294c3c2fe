package io.evenkeel.query.parse;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.Mapped;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The fields that OpenSearch keeps beside a listing's own. Each one either works or is refused:
 * taken for an unmapped field, it would match nothing in silence.
 */
final class MetadataFields {
  /** Every listing has the index's name in it, so the router alone decides a query on it. */
  static final String INDEX = "_index";

  /** No listing has a {@code _routing}, which makes it as good as unmapped in a query. */
  private static final String ROUTING = "_routing";

  private static final Set<String> ON_EVERY_LISTING =
      Set.of(LuceneLayout.ID, INDEX, "_version", "_seq_no");

  private static final Set<String> OTHERS =
      Set.of(
          ROUTING,
          "_source",
          "_field_names",
          "_ignored",
          "_doc_count",
          "_nested_path",
          "_feature",
          "_data_stream_timestamp");

  private MetadataFields() {}

  static boolean isOnEveryListing(String path) {
    return ON_EVERY_LISTING.contains(path);
  }

  /** The field to search for a name that the mapping lacks, or null if nothing can match. */
  static Mapped.@Nullable Leaf searchable(String path) {
    if (path.equals(LuceneLayout.ID) || path.equals(INDEX)) {
      var type = new FieldType.Keyword(null, Integer.MAX_VALUE);
      return new Mapped.Leaf(path, 0, type, true, false, false, false, null, List.of(), List.of());
    }
    if (!path.equals(ROUTING)) {
      refuse(path, "searched");
    }
    return null;
  }

  /** Throws if the name is a metadata field's. {@code use} completes "cannot be". */
  static void refuse(String path, String use) {
    if (ON_EVERY_LISTING.contains(path) || OTHERS.contains(path)) {
      throw ApiException.badRequest("the metadata field [" + path + "] cannot be " + use);
    }
  }
}
