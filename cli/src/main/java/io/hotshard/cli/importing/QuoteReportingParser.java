package io.hotshard.cli.importing;

import com.fasterxml.jackson.core.io.IOContext;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.IOException;
import java.io.Reader;

/** Jackson's parser, which tells only its subclasses whether a cell was quoted. */
final class QuoteReportingParser extends CsvParser {
    private QuoteReportingParser(IOContext context, int parserFeatures, int csvFeatures, Reader reader) {
        super(context, parserFeatures, csvFeatures, null, reader);
    }

    static QuoteReportingParser createParser(Reader input, boolean trimsSpaces) throws IOException {
        CsvFactory factory = new CsvFactory() {
            @Override
            protected CsvParser _createParser(Reader reader, IOContext context) {
                return new QuoteReportingParser(context, _parserFeatures, _csvParserFeatures, reader);
            }
        };
        factory.enable(CsvParser.Feature.EMPTY_UNQUOTED_STRING_AS_NULL)
                .configure(CsvParser.Feature.TRIM_SPACES, trimsSpaces);
        return (QuoteReportingParser) factory.createParser(input);
    }

    boolean isCellQuoted() {
        return _reader.isCurrentTokenQuoted();
    }
}
