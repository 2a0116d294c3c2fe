package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An entry of a mapping: a field or an object. */
public sealed interface Mapped {
  /** The full dotted name. */
  String path();

  /** The mapping version that added this entry. Listings written before it do not use it. */
  int since();

  /**
   * A field that holds values.
   *
   * @param searchable false for a text field with {@code index: false}
   * @param sortable whether it can be sorted and aggregated on
   * @param stored whether {@code stored_fields} shows it
   * @param subFields other ways to index the same values
   * @param copyTo the paths of other fields that also get its values
   */
  record Leaf(
      String path,
      int since,
      FieldType type,
      boolean searchable,
      boolean sortable,
      boolean stored,
      boolean ignoreMalformed,
      @Nullable JsonNode nullValue,
      List<Leaf> subFields,
      List<String> copyTo)
      implements Mapped {}

  /** An object. One that is not {@code enabled} is kept in the source and never read. */
  record Branch(
      String path,
      int since,
      boolean enabled,
      Dynamic dynamic,
      @Nullable Nesting nesting,
      Map<String, Mapped> children)
      implements Mapped {}

  /**
   * Makes an object <em>nested</em>: each of its values is indexed on its own, as a <em>child</em>
   * of the listing or nested object that holds it.
   *
   * @param inParent whether that holder has the child's values too
   * @param inRoot whether the listing has them too
   */
  record Nesting(boolean inParent, boolean inRoot) {}

  /** What an object does with a field that it does not know: add it, skip it, or refuse it. */
  enum Dynamic {
    TRUE,
    FALSE,
    STRICT
  }

  /** Joins a parent's path, which is empty for the root, and a name. */
  static String join(String parent, String name) {
    return parent.isEmpty() ? name : parent + "." + name;
  }
}
