package io.evenkeel.schema.analysis;

import org.apache.lucene.util.Attribute;
import org.apache.lucene.util.AttributeImpl;
import org.apache.lucene.util.AttributeReflector;

/**
 * Marks a stream with shingles of several lengths. A query does not read it as a graph, because the
 * ways through one multiply with every word.
 */
public interface Shingled extends Attribute {
  /** The mark itself, which holds nothing. */
  final class Mark extends AttributeImpl implements Shingled {
    @Override
    public void clear() {}

    @Override
    public void reflectWith(AttributeReflector reflector) {}

    @Override
    public void copyTo(AttributeImpl target) {}
  }
}
