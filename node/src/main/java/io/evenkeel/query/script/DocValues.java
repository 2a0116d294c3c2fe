package io.evenkeel.query.script;

/**
 * One listing's values, in ascending order. A field is given by its place in the script's list of
 * them.
 */
public interface DocValues {
  DocValues NONE =
      new DocValues() {
        @Override
        public int count(int field) {
          return 0;
        }

        @Override
        public long number(int field, int index) {
          throw lacking("");
        }

        @Override
        public String keyword(int field, int index) {
          throw lacking("");
        }
      };

  int count(int field);

  /** A stored number or an encoded point. Throws {@link #lacking} if there are too few. */
  long number(int field, int index);

  /** Throws {@link #lacking} if there are too few. */
  String keyword(int field, int index);

  static ScriptException lacking(String field) {
    return new ScriptException(
        "a listing lacks the value of [%s] that the script reads. Check doc['%1$s'].size() first"
            .formatted(field));
  }
}
