package io.hotshard.server.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.RecordSchema;
import io.hotshard.api.codec.ValueType;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Describes a catalog's public functions in OpenAPI 3.1. */
final class OpenApiDocument {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    /** A record's schema depends on its role: arguments allow no other property, and a result has a status. */
    private record RecordUse(Class<?> recordType, String role) {}

    private final Map<String, RecordUse> usesByTitle = new HashMap<>();

    private OpenApiDocument() {}

    static ObjectNode describeCatalog(Catalog catalog) {
        return new OpenApiDocument().createDocument(catalog);
    }

    private ObjectNode createDocument(Catalog catalog) {
        ObjectNode document = NODES.objectNode().put("openapi", "3.1.0");
        document.putObject("info").put("title", "Hotshard functions").put("version", "1");
        document.putArray("security").addObject().putArray("token");
        ObjectNode paths = document.putObject("paths");
        for (TransactionFunction<?, ?> function : catalog.getFunctions()) {
            if (!function.isInternal() && !function.isBulk()) {
                paths.putObject(FunctionRoutes.FUNCTIONS_PATH + function.getName())
                        .set("post", describeFunction(function));
                if (!function.isReadOnly()) {
                    paths.putObject(FunctionRoutes.FUNCTIONS_PATH + function.getName() + CancellationRoute.PATH_SUFFIX)
                            .set("post", describeCancellation(function));
                }
            }
        }
        ObjectNode components = document.putObject("components");
        components
                .putObject("securitySchemes")
                .putObject("token")
                .put("type", "http")
                .put("scheme", "bearer");
        components.putObject("responses").set("Error", describeErrorResponse());
        return document;
    }

    private ObjectNode describeFunction(TransactionFunction<?, ?> function) {
        ObjectNode operation = describeRequest(function.getName(), function);
        if (!function.isReadOnly()) {
            operation
                    .withArrayProperty("parameters")
                    .addObject()
                    .put("name", SingleDelivery.HEADER)
                    .put("in", "header")
                    .put(
                            "description",
                            "Declares that nothing else delivers this request ID. Without it, a refusal has the outcome UNKNOWN.")
                    .set("schema", createSchema("boolean"));
        }
        return addResponses(operation, "A value or a business rejection.", describeResult(function));
    }

    private ObjectNode describeCancellation(TransactionFunction<?, ?> function) {
        ObjectNode operation = describeRequest(function.getName() + ".cancelRequest", function)
                .put("description", "Ensures that the request never executes, unless it has a result.");
        ObjectNode answer = addRequiredProperty(createSchema("object"), "cancelled", createSchema("boolean"));
        answer.withObjectProperty("properties").set("result", describeResult(function));
        return addResponses(operation, "The request is cancelled, or else has this result.", answer);
    }

    private ObjectNode describeRequest(String operationId, TransactionFunction<?, ?> function) {
        ObjectNode operation = NODES.objectNode().put("operationId", operationId);
        if (!function.isReadOnly()) {
            operation
                    .putArray("parameters")
                    .addObject()
                    .put("name", FunctionRoutes.REQUEST_ID_HEADER)
                    .put("in", "header")
                    .put("required", true)
                    .put("description", "A UUIDv7. A retry with the same value returns the original result.")
                    .set("schema", createSchema("string").put("format", "uuid"));
        }
        ObjectNode arguments =
                describeRecord(function.getArgumentType(), "Arguments").put("additionalProperties", false);
        operation.set("requestBody", describeBody("The arguments.", arguments).put("required", true));
        return operation;
    }

    private static ObjectNode addResponses(ObjectNode operation, String description, ObjectNode schema) {
        ObjectNode responses = operation.putObject("responses");
        responses.set("200", describeBody(description, schema));
        responses.putObject("default").put("$ref", "#/components/responses/Error");
        return operation;
    }

    private ObjectNode describeResult(TransactionFunction<?, ?> function) {
        ObjectNode value = addRequiredProperty(
                describeRecord(function.getValueType(), "Result"), "status", describeEnum(List.of("OK")));
        if (function.getRejections().isEmpty()) {
            return value;
        }
        ObjectNode result = NODES.objectNode();
        result.putArray("oneOf")
                .add(value)
                .add(addRequiredProperty(
                        createSchema("object"),
                        "status",
                        describeEnum(function.getRejections().stream()
                                .map(Result::formatStatus)
                                .toList())));
        return result;
    }

    private ObjectNode describeErrorResponse() {
        String statuses = Arrays.stream(ErrorCode.values())
                .map(code -> code + " (" + ErrorResponses.getStatus(code).code() + ")")
                .collect(Collectors.joining(", "));
        return describeBody(
                "The call has no result: " + statuses + ".",
                describeRecord(ErrorResponses.ErrorBody.class, "Response"));
    }

    private static ObjectNode describeBody(String description, ObjectNode schema) {
        ObjectNode body = NODES.objectNode().put("description", description);
        body.putObject("content").putObject(ApiResponse.JSON_CONTENT_TYPE).set("schema", schema);
        return body;
    }

    private ObjectNode describeRecord(Class<?> recordType, String role) {
        ObjectNode schema = createSchema("object").put("title", assignTitle(new RecordUse(recordType, role)));
        for (RecordSchema.Component component :
                RecordSchema.getSchema(recordType).components()) {
            ObjectNode property = component.opaqueId() ? createSchema("string") : describeType(component.type());
            if (component.type().optional()) {
                schema.withObjectProperty("properties").set(component.getName(), property);
            } else {
                addRequiredProperty(schema, component.getName(), property);
            }
        }
        return schema;
    }

    /** Generators name a class after each title, so different schemas need different titles. */
    private String assignTitle(RecordUse use) {
        String name = use.recordType().getSimpleName();
        String title = name;
        for (int number = 1; !usesByTitle.computeIfAbsent(title, _ -> use).equals(use); number++) {
            title = name + use.role() + (number == 1 ? "" : number);
        }
        return title;
    }

    private ObjectNode describeType(ValueType type) {
        return switch (type.kind()) {
            case BOOLEAN -> createSchema("boolean");
            case INT -> describeInteger(Integer.SIZE);
            case LONG -> describeLong();
            case DOUBLE -> createSchema("number").put("format", "double");
            case STRING -> createSchema("string");
            case UUID -> createSchema("string").put("format", "uuid");
            case BYTE_ARRAY -> createSchema("string").put("contentEncoding", "base64");
            case INT_ARRAY -> describeArray(describeInteger(Integer.SIZE));
            case LONG_ARRAY -> describeArray(describeLong());
            case ENUM -> describeEnum(List.of(type.javaType().getEnumConstants()));
            case LIST -> describeArray(describeElement(type.requireElementType()));
            case RECORD -> describeRecord(type.javaType(), "Value");
        };
    }

    /** An absent component is omitted, but an absent list element is null. */
    private ObjectNode describeElement(ValueType type) {
        if (!type.optional()) {
            return describeType(type);
        }
        ObjectNode schema = NODES.objectNode();
        schema.putArray("oneOf").add(describeType(type)).add(createSchema("null"));
        return schema;
    }

    private static ObjectNode describeLong() {
        return describeInteger(Long.SIZE)
                .put(
                        "description",
                        "Beyond 2^53 - 1, a result has a decimal string, unless " + CallerHeaders.LARGE_INTEGERS_HEADER
                                + " is number.");
    }

    private static ObjectNode describeInteger(int bitCount) {
        return createSchema("integer").put("format", "int" + bitCount);
    }

    private static ObjectNode describeArray(ObjectNode elementSchema) {
        return createSchema("array").set("items", elementSchema);
    }

    private static ObjectNode describeEnum(List<?> constants) {
        ObjectNode schema = createSchema("string");
        ArrayNode names = schema.putArray("enum");
        constants.forEach(
                constant -> names.add(constant instanceof Enum<?> value ? value.name() : constant.toString()));
        return schema;
    }

    private static ObjectNode addRequiredProperty(ObjectNode schema, String name, ObjectNode propertySchema) {
        schema.withObjectProperty("properties").set(name, propertySchema);
        schema.withArrayProperty("required").add(name);
        return schema;
    }

    private static ObjectNode createSchema(String type) {
        return NODES.objectNode().put("type", type);
    }
}
