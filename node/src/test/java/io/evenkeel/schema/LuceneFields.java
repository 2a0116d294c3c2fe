package io.evenkeel.schema;

import io.evenkeel.schema.value.GeoPoint;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.IndexableField;

/** Collects a listing's values as the fields that {@link LuceneLayout} describes. */
public final class LuceneFields implements ValueSink {
  /** For the index writer. Text brings its own analysis, and this only keeps values apart. */
  public static final Analyzer ANALYZER =
      new Analyzer() {
        @Override
        protected TokenStreamComponents createComponents(String field) {
          return new TokenStreamComponents(new KeywordTokenizer());
        }

        @Override
        public int getPositionIncrementGap(String field) {
          return 100;
        }
      };

  private final List<IndexableField> fields = new ArrayList<>();

  private LuceneFields() {}

  public static List<IndexableField> of(Schema schema, String id, byte[] source) {
    List<IndexableField> fields =
        schema.sources().read(source, Integer.MAX_VALUE, false, LuceneFields::new).fields;
    fields.add(new KeywordField(LuceneLayout.ID, id, Field.Store.NO));
    return fields;
  }

  @Override
  public void text(String field, FieldType.Text type, String text) {
    fields.add(new AnalyzedText(field, text, type.analyzer()));
  }

  @Override
  public void term(String field, FieldType.Exact type, String term) {
    fields.add(new KeywordField(field, term, Field.Store.NO));
  }

  @Override
  public void number(String field, long stored) {
    fields.add(new LongField(field, stored, Field.Store.NO));
  }

  @Override
  public void point(String field, GeoPoint point) {
    fields.add(new LatLonPoint(field, point.latitude(), point.longitude()));
    fields.add(new LatLonDocValuesField(field, point.latitude(), point.longitude()));
  }

  /** Text that brings its own analyzer, so that an index writer outlives changes of the mapping. */
  private static final class AnalyzedText extends Field {
    private final Analyzer analyzer;

    AnalyzedText(String name, String text, Analyzer analyzer) {
      super(name, text, TextField.TYPE_NOT_STORED);
      this.analyzer = analyzer;
    }

    @Override
    public TokenStream tokenStream(Analyzer writersAnalyzer, TokenStream reuse) {
      return analyzer.tokenStream(name(), stringValue());
    }
  }
}
