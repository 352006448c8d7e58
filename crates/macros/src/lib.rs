//! The attribute that boxes a layer's futures. Use it as `tessera_runtime::boxed`.

use proc_macro::TokenStream;
use quote::{ToTokens, format_ident, quote};
use syn::visit_mut::{self, VisitMut};
use syn::{
    Block, FnArg, ImplItem, Item, Lifetime, Pat, ReceiverKind, ReturnType, Signature, TraitItem,
    Visibility, parse_macro_input, parse_quote,
};

/// Makes `async fn`s return boxed futures: one function, those of a trait or of its `impl`, or
/// those of any other `impl` that are not private.
///
/// Rust compiles the body of an `async fn` again in every unit of code that awaits it, together with
/// all that it awaits in turn. Behind a box it is compiled once, for the price of an allocation for
/// each call. A function that is generic over a type is left as it is, since only its callers can
/// compile it.
///
/// All that a function borrows shares one lifetime. `async_trait` gives each borrow its own, with a
/// `where` clause, and under such a clause the compiler proves `Send` anew for every function
/// (`journal/build-time.md`).
#[proc_macro_attribute]
pub fn boxed(_: TokenStream, item: TokenStream) -> TokenStream {
    let mut item = parse_macro_input!(item as Item);
    match &mut item {
        Item::Fn(function) => box_future(&mut function.sig, Some(&mut function.block), false),
        Item::Trait(declared) => {
            for member in &mut declared.items {
                if let TraitItem::Fn(function) = member {
                    box_future(&mut function.sig, function.default.as_mut(), false);
                }
            }
        }
        Item::Impl(block) => {
            let is_of_trait = block.trait_.is_some();
            let mut own = Borrows::default();
            own.visit_type_mut(&mut block.self_ty.clone());
            for member in &mut block.items {
                if let ImplItem::Fn(function) = member
                    && (is_of_trait || !matches!(function.vis, Visibility::Inherited))
                {
                    box_future(&mut function.sig, Some(&mut function.block), own.has_lifetime);
                }
            }
        }
        _ => return quote!(compile_error!("this belongs on a function, trait or `impl`");).into(),
    }
    quote!(#[allow(clippy::type_complexity, clippy::diverging_sub_expression)] #item).into()
}

fn box_future(signature: &mut Signature, body: Option<&mut Block>, self_borrows: bool) {
    let (mut inputs, mut output) = (signature.inputs.clone(), signature.output.clone());
    let mut borrows = Borrows::default();
    inputs.iter_mut().for_each(|input| borrows.visit_fn_arg_mut(input));
    borrows.visit_return_type_mut(&mut output);
    let is_generic = signature.generics.type_params().next().is_some();
    if signature.asyncness.is_none() || is_generic || borrows.is_unnameable {
        return;
    }

    let generics = &mut signature.generics;
    for lifetime in Vec::from_iter(generics.lifetimes().map(|it| it.lifetime.clone())) {
        generics.make_where_clause().predicates.push(parse_quote!(#lifetime: 'future));
    }
    if self_borrows && !borrows.borrows_self {
        generics.make_where_clause().predicates.push(parse_quote!(Self: 'future));
    }
    generics.params.push(parse_quote!('future));
    let output = match output {
        ReturnType::Default => quote!(()),
        ReturnType::Type(_, output) => output.into_token_stream(),
    };
    signature.asyncness = None;
    signature.inputs = inputs;
    signature.output = parse_quote! {
        -> ::core::pin::Pin<Box<dyn ::core::future::Future<Output = #output> + Send + 'future>>
    };

    let Some(body) = body else { return };
    // As in any `async fn`, the future owns every argument, even one that its body never names.
    let captures = signature.inputs.iter_mut().enumerate().map(|(number, input)| match input {
        FnArg::Receiver(syn::Receiver { self_token, .. }) => quote!(let _ = &#self_token;),
        FnArg::Typed(argument) => {
            let name = match &*argument.pat {
                Pat::Ident(named) => named.ident.clone(),
                _ => format_ident!("argument_{number}"),
            };
            let pattern = std::mem::replace(&mut *argument.pat, parse_quote!(#name));
            quote!(let #name = #name; let #pattern = #name;)
        }
    });
    let statements = &body.stmts;
    *body = parse_quote!({
        Box::pin(async move {
            // This gives the block its type, so that each `return` in it coerces as in a function.
            if let Some(never) = None::<#output> {
                return never;
            }
            #(#captures)*
            let output: #output = { #(#statements)* };
            #[allow(unreachable_code)]
            output
        })
    });
}

/// Names the lifetimes that a signature leaves out.
#[derive(Default)]
struct Borrows {
    has_lifetime: bool,
    borrows_self: bool,
    /// What lies behind a `&mut` cannot be shortened, and outlives it anyway.
    is_behind_mutable: bool,
    /// Whether it has `impl Trait` or `!`, neither of which can stand in the type of a box.
    is_unnameable: bool,
}

impl VisitMut for Borrows {
    fn visit_receiver_kind_mut(&mut self, kind: &mut ReceiverKind) {
        if let ReceiverKind::Reference(_, lifetime @ None, _) = kind {
            *lifetime = Some(parse_quote!('future));
            self.borrows_self = true;
        }
        visit_mut::visit_receiver_kind_mut(self, kind);
    }

    fn visit_type_reference_mut(&mut self, reference: &mut syn::TypeReference) {
        self.visit_lifetime_mut(reference.lifetime.get_or_insert(parse_quote!('_)));
        let before = self.is_behind_mutable;
        self.is_behind_mutable |= reference.mutability.is_some();
        self.visit_type_mut(&mut reference.elem);
        self.is_behind_mutable = before;
    }

    fn visit_lifetime_mut(&mut self, lifetime: &mut Lifetime) {
        self.has_lifetime = true;
        if lifetime.ident == "_" && !self.is_behind_mutable {
            *lifetime = parse_quote!('future);
        }
    }

    fn visit_type_impl_trait_mut(&mut self, _: &mut syn::TypeImplTrait) {
        self.is_unnameable = true;
    }

    fn visit_type_never_mut(&mut self, _: &mut syn::TypeNever) {
        self.is_unnameable = true;
    }

    // What a function that is passed in borrows is its own affair.
    fn visit_parenthesized_generic_arguments_mut(
        &mut self,
        _: &mut syn::ParenthesizedGenericArguments,
    ) {
    }

    fn visit_type_fn_ptr_mut(&mut self, _: &mut syn::TypeFnPtr) {}
}
