package io.hotshard.bench.workload;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.hotshard.protocol.json.StrictJson;

/** The strict mapper of workload files, run plans and reports. Only record components are properties. */
public final class Json {
    public static final JsonMapper MAPPER = StrictJson.createMapperBuilder()
            .enable(SerializationFeature.INDENT_OUTPUT)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .enable(MapperFeature.REQUIRE_SETTERS_FOR_GETTERS)
            .build();

    private Json() {}
}
